# A rate limit made uploads time out

An independent tester (a model) limited a key to 256 KiB/s and ran `aws s3 sync` on ten files of 2 MiB. It stored one. Each body fitted into the socket buffers, so the client
had sent everything, heard nothing for its read timeout of 60 s, and disconnected. The gateway spent the rate on those bodies and dropped them, so the retries failed too.

No order of admission helps, because a client that keeps ten such requests in flight waits 80 s for each. A small receive buffer does not shrink the buffers of the sender or of a proxy,
and a cap on the delay would end the limit for small files. So the delay has to be spent where the client receives bytes. After 5 s, an upload now reads its last 16 MiB at once.
Its response ends when the limit has allowed those bytes, and sends whitespace until then.

With the fix, the AWS CLI stored the ten files in 84 s, and 80 MiB at 512 KiB/s in 167 s. mc, rclone, s5cmd and `clast put` each stored 6 MiB at 64 KiB/s in 96 or 97 s, and obstore, which reads no response body, in 23 s.

The cost: such a response has a body, and the key is visible before it ends. A client that does not read response bodies [gets ahead of the limit](rate-limit-timeouts-beyond-read-ahead.md).
A part above 16 MiB is still paced in its socket, so a client can time out while it sends if its connection gets less than about 25 KiB/s (calculated for a send buffer of 4 MiB).

`tests/test_upload_rate.py` shows it, and was seen to fail without the fix.
