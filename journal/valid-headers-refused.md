# Valid header forms get 400

Open, without a test. An independent tester (a model) found that two `Content-Encoding` lines, `Expires: 0` and an RFC 850 date are refused. rclone sends the first with
`--s3-use-data-integrity-protections` over HTTPS. The s3s library parses these headers before the handlers see them.
