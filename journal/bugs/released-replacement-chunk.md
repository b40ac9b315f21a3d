# `release-unreferenced` could free the only readable copy of a chunk

Found by code review. A read that cannot use the address in its manifest looks for a replacement by the chunk's hash. Normally a revision refers to that replacement. But a
recovery can keep the row and lose the revision, or choose another revision. The search for references reads only manifests and uploads, so once the range was marked, the command freed it.

From format 17, the command lists the replacements in the volume, and clears the mark of each one that is not lost for good. It does not find out whether a key needs it, because
no index leads from a hash to its keys. So the cost is the space of such chunks, and one scan of the replacement rows for each volume that has marks. Marking is unchanged: it frees nothing.

`replacement_chunk_without_a_manifest_is_not_released` writes that state to the catalog directly. On b56c975 it was seen to fail with an unreadable key. No run of real faults has produced that state.
