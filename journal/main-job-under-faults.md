# The main job during a rolling restart and ten losses

The question was whether the fixes of the completion deadlock, the nginx outage and the rewrites in a rolling restart hold together at the default profile.

The set-up, on a 32-core machine with the test build and data on tmpfs: 60 nodes in six sites, and two gateways with 4 cores each behind `deploy/nginx/clast.conf`. Four processes uploaded miniSEED
files of 50 MB to 2 GB with unconfigured boto3. The files repeat the Steim 2 payloads of one public day file under new headers; half are multiplexed. Two S3 and two FDSN readers compared every answer
with the expected bytes. Meanwhile both gateways and all nodes were restarted as docs/installation.md says, and then 10 holders of one volume were killed. During the restart of the nodes each
upload was paced at 10 MB/s, to bound the data. `repair_delay` was 30 s.

| Commit | Uploads | Verified reads | Retries | Slowest read | Repair ended |
|---|---|---|---|---|---|
| b56c975 | 12 of 12, 8.0 GB, all read back | 2,753 | None | 3.3 s | 62 s after the kill |
| 7ce31d7, unoptimized | 15 of 15, 9.3 GB, all read back | 3,094 | None | 3.9 s | 64 s after the kill |
| f030bcc | 15 of 15, 9.3 GB, all read back | 2,267 | None | 0.8 s | 34 s after the kill |
| cfc338f | 12 of 12, 8.0 GB, all read back | 2,826 | Not recorded | 3.5 s | 63 s after the kill |
