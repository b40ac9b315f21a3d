# Valid header forms got 400

An independent tester (a model) found that two `Content-Encoding` lines, `Expires: 0` and an RFC 850 date were refused. rclone sends the first with
`--s3-use-data-integrity-protections` over HTTPS. The s3s library parses these headers, more strictly than HTTP allows, before the handlers see them.

Such a request now takes the route that already served UTF-8 headers: after its signature is verified, it is parsed without those headers, and its handler gets them back.
The lines of a list are joined. An invalid date in a condition is ignored, as RFC 9110 requires, and `Expires` is stored as text. The second parse is the only cost.

`test_lines_of_a_list_header_are_joined` and `test_dates_may_have_any_form_that_http_permits` in `tests/test_http_requests.py` failed without the fix.
