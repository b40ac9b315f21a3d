# A recovery does not audit lost or invalid slot files

Code review noted that `list_slot_headers` omits files that failed the restart check, so a recovery might lose the keys that only their intact records have.

It was tried twice: six of nine holders had their file truncated after a key's manifest copy, and the catalog was lost, once with an open `cluster` group and once with a survivor of it. Both
recoveries reported an unreadable range. After `--accept-data-loss` the key was readable within about 2 s of the gateway's first answer, because repair reads invalid files and the
volume is then scanned again. Without a survivor, no table exists against which a file could be short.

So nothing was changed. The report can name a loss that heals by itself, and `volume finalize` before that repair was not tried.
