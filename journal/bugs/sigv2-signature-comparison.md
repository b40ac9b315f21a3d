# SigV2 signatures were compared in variable time

**Found by** code review. s3s 0.14 compares the signature of a SigV2 URL with `!=`, so the time of a refusal could depend on how much of a guess is right. We never measured a leak.
Its next release needs a newer Rust, and its SigV2 code is private.

**Fix.** The gateway builds the string to sign itself, and verifies the signature with `aws_lc_rs::hmac::verify`, which takes constant time. s3s then sees only signatures that are right, and still verifies them,
so a mistake in our string could refuse a request but not admit one. The string is short to build, because the guard already refuses repeated headers and most parameters. The status route of a starting gateway has the same check.

**Cost.** A second key look-up and HMAC for each SigV2 request, and about 30 lines that repeat s3s. `signature_v2.rs` can go once s3s compares in constant time.

**Test.** `wrong_signature_is_refused_without_s3s` checks the new function against a signature from botocore. The client tests of presigned URLs show that valid ones still work.
No test fails without the fix, because only the timing differs.

**Open:** an independent tester (a model) found that three kinds of malformed request now get 403 instead of 400, because this check precedes the parser of `s3s`. None of 10,245 requests changed between accepted and refused.
