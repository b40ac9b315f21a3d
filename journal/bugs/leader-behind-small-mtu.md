# A leader whose link dropped long packets stopped all writes

An independent tester (a model) set the MTU of one switch port to 1,500 bytes, below that of the hosts. If that node led `cluster`, every upload got 503 until the fault ended.
It did not happen in every run, and was not seen in two runs of `f18e290`, which has the same code.

Heartbeats are short, so the leader kept its quorum. A gateway's connection stalled at its first long frame, and no new one could complete its TLS handshake.

`net.ipv4.tcp_mtu_probing = 1` was tried first, and writes still stopped in one of two runs. The poll that a leader sends to each voter every 2 s now has 1,500 bytes of padding.
It shares a connection with the heartbeats, so they stall too, and the voters elect another leader. That costs about 16 kB/s for each group. In two runs of the tester's case, no upload failed.
A path whose MTU is wrong but above the length of that poll is not noticed; it lets handshakes pass.

`a_leader_whose_long_frames_are_lost_is_replaced` failed without the padding.
