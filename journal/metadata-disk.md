# Hung and full metadata disks

## The problems

With 0.2.0, one hung data disk on a catalog leader's node stopped that shard: slot reads took every thread of the blocking pool that
queries and applies also used, while heartbeats continued. Separately, slot files could take all but 1% of the disk of the Raft
store. A quorum of stores then failed, and did not run again.

## Isolation

Moving each blocking call off the async threads was not enough. fjall's destructors sync the journal and delete directories, and the
last reference to a store or a view can be dropped in any task. The host therefore has its own runtime. It also has its own RPC
client, because a connection's tasks run on the runtime that opened it. Each Raft message costs one more thread switch, which was not measured.

## Resigning

A leader could stop its instance, or transfer the leadership. Stopping leaves a group without a leader when every disk is slow, as on
a loaded test machine. It therefore transfers, and only to a voter that is not slow itself. Queries get 8 s and not 3 s, because a large
query would otherwise chase the leadership from node to node. A stalled follower refuses even heartbeats, since an answered one would
restart its replacement delay.

## Space

The node table has one figure for all of a node's disks, so it cannot choose voters. Each node reports its own level to its leader,
and refuses a seat for which it has no room. That needs no new command. A voter that lacks space is replaced only within its site:
treating it as ineligible would move every seat to the first site that gets new nodes.

The first version never moved a seat. A member is also in the list of candidates, where it had no mark, so it outranked itself.
The cluster test found that.

Preallocating the journal would protect it from other programs, but not on a copy-on-write file system, and it does not cover flushes.
A ballast file covers both kinds of write. It follows the size of the replicas, so that a test cluster does not allocate gigabytes.
Deleting slot files to make room was rejected: every node could do so at once, without a quorum to coordinate them.

The first ballast was made with `fallocate`. A move copied its zeros as holes, so deleting it freed nothing, and ZFS does not preallocate. It now has random bytes.
Checking its block count instead was rejected, because ZFS updates that count seconds after a write. Neither version was tested on ZFS.
It was also deleted as soon as `statvfs` showed no available space. On ext4 a program of root then still has the reserved blocks to fill, and took the ballast's
too before a privileged node had needed them. The node now waits until a write fails. For an unprivileged node only `tune2fs` helps.

## Moving the store

Refusing to start when `--metadata-directory` changes would be safe, but makes the operator copy files on every node. Starting empty
would lose the quorum if all nodes were changed together. The node moves the store itself.

The first version deleted a renamed source whenever any candidate directory had a store, and only logged a second store. If the
target had an old copy, the last rename failed, and the next start took that copy for the result of the move and deleted the
current store. Choosing the store with the longer log was rejected: a store has several groups, which can disagree, and opening it
changes it. Two stores are now an error. A random suffix in the names, and a marker in the copy, prove which directories belong
to one move, so a crash at any step still needs no operator. The source is marked by a rename, because its disk may be full.

## Recovery without the disk

A node whose store had failed refused the survey, so that it would not look like a voter with an empty disk. That also hid its
slots. It now answers with an error for each group, which counts as no answer when a quorum is assessed, and it keeps the fence
in the `history` files of its data directories.
