# A hung temporary directory blocked all uploads

An independent tester (a model) froze the file system of `TMPDIR`. Four slow uploads then kept the whole write budget, even after their clients had left. They were
copying their stripes to the spool, which had no timeout.

Each spool operation now has 5 s. While one that timed out is still running, the spool counts as full, so a slow upload keeps its memory only if nobody waits for it. At most
16 operations run at once, and files are closed among them, so a hung directory cannot take the threads that encoding needs. The cost is `SlowDown` for a spooled upload
whose temporary disk stalls for 5 s.

`stalled_client_is_refused_if_the_spool_is_full_or_hung` shows it. I saw it fail without the timeout.
