//! A voter whose file system is full. Mounting it needs root.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::Command;

use crate::cluster::{CATALOG, Cluster, VOTER_COUNT, wait_until};

/// A tmpfs that runs out of inodes, so that its free bytes do not make the node refuse requests.
struct SmallFileSystem(PathBuf);

impl SmallFileSystem {
    fn mount_at(path: PathBuf) -> Self {
        fs::create_dir(&path).unwrap();
        let options = ["-t", "tmpfs", "-o", "size=4g,nr_inodes=500", "tmpfs"];
        let status = Command::new("mount").args(options).arg(&path).status();
        assert!(
            status.unwrap().success(),
            "cannot mount a tmpfs; run as root, or pass `--skip full_disk::`"
        );
        Self(path)
    }

    /// Creates files until that fails, and returns their paths.
    fn exhaust_inodes(&self) -> Vec<PathBuf> {
        let paths = (0..).map(|index| self.0.join(format!("filler-{index}")));
        paths
            .take_while(|path| File::create(path).is_ok())
            .collect()
    }
}

impl Drop for SmallFileSystem {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn damaged_replica_is_replaced_once_its_disk_has_space() {
    let cluster = Cluster::new(VOTER_COUNT);
    let directory = cluster.get_directory(8);
    let file_system = SmallFileSystem::mount_at(directory);
    cluster.activate_format();
    let cluster = cluster.bootstrap().await;
    cluster.wait_for_intact_voters(CATALOG, VOTER_COUNT).await;
    let replica = cluster.find_replica(8, CATALOG);
    let filler_paths = file_system.exhaust_inodes();
    let check_replacement = async {
        cluster
            .put_value(CATALOG, "failed-by/node-8", b"value")
            .await;
        wait_until("the node reports the delayed replacement", async || {
            let survey = cluster.client.survey_voters(CATALOG, |_| false).await;
            let cause = survey.damaged_replicas.get("node-8")?;
            cause.contains("cannot replace").then_some(())
        })
        .await;
        for path in filler_paths {
            fs::remove_file(path).unwrap();
        }
        cluster.wait_for_intact_voters(CATALOG, VOTER_COUNT).await;
    };
    tokio::select! {
        error = cluster.wait_for_failure() => panic!("{error}"),
        () = check_replacement => {}
    }
    assert!(!replica.exists());
    // The cluster's directory cannot be deleted while it has a mount point.
    drop(file_system);
}
