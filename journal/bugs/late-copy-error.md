# `mc cp` reported success for a copy that failed

An independent tester (a model) saw `mc cp` exit with 0 for server-side copies that did not exist afterwards, while nodes hung or one holder was
unreachable. After 12 s the gateway sends status 200 and whitespace, and a later error is the body. minio-go decodes that body as the result of the
copy without looking at its root element, and finds no field that it knows.

A later status would make clients with a 15 s read timeout fail long copies. Closing the connection instead of sending the error would hide its
cause from every other client. So a late error now has a `LastModified` element that is no time. minio-go's decoder fails on it and prints its
text, and clients that recognize `Error` ignore it. `mc` does not show the cause, and does not retry.

`test_late_error_of_a_copy_fails_mc_and_boto3` shows it. I saw it fail without the fix, because `mc` exited with 0.
