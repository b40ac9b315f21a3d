//! A planted bug of the `fault-injection` build, which shows that the history checker can fail.

use super::Replica;

impl Replica {
    /// With the fault `bug_vote_from_old_disk`, runs under the last ID on the disk, against I7.
    pub(crate) async fn resume_unfenced(&self) {
        let lifecycle = self.lifecycle.lock().await;
        if clast_faults::is_fault_set("bug_vote_from_old_disk")
            && let Some(&id) = lifecycle.identity.incarnations.last()
        {
            self.start_instance(id, None)
                .await
                .expect("cannot resume the replica");
        }
    }
}
