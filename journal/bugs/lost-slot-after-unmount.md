# A slot of an undamaged node was declared lost

The fault harness found it twice.

In seed 388, a node logged a staging volume's file as "lost before its disk returned", 2 s after its disk was unmounted. The run was not reproduced, but the code had two paths to that line, and both are closed.
A deletion flagged its file as lost before it left the table, so a disk that went missing meanwhile remembered a loss. And a test write that met the empty mount point failed the disk, with all its slots, until
something else noticed the unmount. A deleted file is now a state of its own, and every check of a disk looks for an unmount first. No test shows either race.

Seed 544 is in [lost-slot-of-empty-volume.md](lost-slot-of-empty-volume.md).
