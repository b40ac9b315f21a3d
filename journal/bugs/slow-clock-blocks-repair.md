# A gateway with a slow clock blocked its share of the repairs

Found by an independent tester (a model). With one of two gateways an hour slow, the volumes of a dead node that were assigned to it were never repaired. Status
said that "the 3 usable slots" of a volume do not span a row, although 8 of 9 were intact.

The gateway dated its tickets by its own clock, so the nodes refused them as expired, and each refusal excluded one helper.

Every 30 s a gateway now reads the clocks of 21 nodes, and adds its lag behind their median to the expiry of its repair tickets. Giving its share to other gateways would not have helped a sole one.
Ten lying nodes cannot move that median outside the honest clocks while all 21 answer. The cost is those calls, and up to 30 s of failed repairs after a clock jumps back.

`test_gateway_with_a_slow_clock_blocks_no_repair` was seen to fail on the unfixed program.
