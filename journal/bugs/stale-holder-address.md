# A volume was opened at a holder's old address

Found by code review. A gateway took the holders' addresses from the view in which it had chosen them. A registration seals a node's open volumes, but not one that is created just
afterwards. So the gateway called the old address. If nothing answered there, it abandoned the empty volume. By reading, a superseded process that still ran there would have
taken the appends, and the registered one would have lacked that slot.

The addresses now come from the view that the gateway already fetched after the opening, for the tag key. That costs nothing.

`tests/test_holder_addresses.py` shows the first case, and was seen to fail without the fix.
