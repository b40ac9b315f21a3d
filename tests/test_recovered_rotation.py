"""The rotation of the key in `admin_key_file` survives a recovery through an export."""

from support.records import delete_replicas, recover_cluster


def test_import_restores_the_expiry_of_the_initial_key(start_small_cluster, tmp_path):
    with start_small_cluster("--gateways=1", "--catalog-shards=1", node_count=9) as cluster:
        cluster.wait_for_latest_format()
        cluster.create_client().create_bucket(Bucket="archive")
        cluster.create_client().put_object(Bucket="archive", Key="key", Body=b"data")
        access_key, path = cluster.description["access_key"], str(tmp_path / "keys.json")

        def get_expiry():
            keys = cluster.get_report("key", "list")
            return next(key for key in keys if key["access_key"] == access_key)["expires_at"]

        cluster.get_report("key", "rotate", access_key, "--overlap=1h")
        expiry = get_expiry()
        assert expiry is not None
        cluster.get_report("key", "export", path)
        nodes = [f"node-{index}" for index in range(9)]
        delete_replicas(cluster, nodes, "cluster*")
        recover_cluster(cluster, nodes)
        cluster.run_dev_command("up")

        cluster.get_report("key", "import", path)
        assert get_expiry() is None, "the successor is still suspended"
        cluster.get_report("key", "resume", "--all")
        cluster.get_report("key", "import", path)
        assert get_expiry() == expiry
        cluster.get_report("key", "export", path)
