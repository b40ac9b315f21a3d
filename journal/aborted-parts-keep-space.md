# An open upload keeps the space of another upload's aborted parts

Found by an independent tester (a model). The short parts of an aborted upload still had their space after 120 s, while another upload in the same staging
volume stayed open. When they were a larger share of the volume, they were released in 28 s.

The cause, as read from the code: `trim_volume` deliberately does nothing below a quarter of the volume, so the space stays until the other upload ends or
expires.

The bug is open. It has no test, because a test could only wait for more than the promised 90 s and see that nothing happens.
