# Disk identities

## Problem

A node could not tell the mount point of an absent disk from a new, empty disk. As root it stamped the mount point, reported the disk's slots as lost, and
received their repairs on the root file system. As another user it got `EACCES` and exited, which took its other disks offline too. A hung disk blocked the
node's start for good. It also blocked a format activation, and with it every connection, because the stamps were written in turn under one lock.

## Telling a disk from its mount point

| Option | Why not |
|---|---|
| Require every data directory to be on a mount of its own | Breaks development clusters and small installations |
| Require a command for every empty directory | A wiped node would no longer rejoin by itself |
| File system UUIDs | They need privileges or udev, and not every file system has one |
| **A random ID in the stamp, and the mount point on which it was last seen** | Chosen |

A directory with the recorded ID is used wherever it is mounted, so data can be moved. Anything else is a replacement only if it is on a file system at or
below the recorded mount point. For a directory on the root file system that is always true, so that case needs no rule of its own.

The node table alone is not enough for the record. It can be read only with a quorum, which may need this node's Raft store, whose directory is in question.
So every stamp also lists the node's other disks. A node without any stamp asks the cluster before it writes. If there is no leader, as in a bootstrap or a
cold start, it reads a list of its disks that it keeps outside them. At first it had no such list, and left a stamp and a Raft store below the mount point.
It still does if the list is lost too, but it checks again before it registers, so no slot file follows.

| Alternative to that list | Why not |
|---|---|
| Wait for the cluster before opening an empty directory | A first start, a cold start and a recovery all need the answers of nodes that really are empty |
| Compare the directory with `/etc/fstab` | Misses mount units and ZFS |

## Slots that are not found

The node does not record which file is on which disk, so a file that it does not find is down while any disk is missing or hung, and lost otherwise.
It keeps the file's requirement from the restart check and applies it when the disk returns. A volume cannot reopen without
that file, so the requirement stays valid, and a late disk needs no second registration, which would seal the volumes of the other disks.

## Activation

Waiting for every stamp, with a timeout, would delay each connection by that timeout. But an older program exits if *any* of its stamps has a newer version,
so the first stored stamp is enough. The others follow through their queues.

## Not done

The Raft store is not opened while the node runs. A node whose store may be on an absent disk does not create another, because two stores stop its next
start. It serves its slots, and votes again after a restart.
