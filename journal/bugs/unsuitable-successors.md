# `supersede` could hide the last served version

Found by an independent tester (a model), in three forms.

A successor without one record was accepted if it had an index, as a truncated record or a dataless volume has. The command now requires catalog rows, and
fails while the successor's index directory is unreadable.

A repeated command succeeded although the successor had been excluded since. The successor is now checked first.

Two concurrent commands that superseded each other's files hid both, because each checked one key and changed the other. A command now raises the revision of the successor
between reading and changing the old key, and starts again if either key has changed. In a cycle, each command would have to raise that revision before the next one reads it, which is
impossible. That costs a second manifest copy per supersession, and holds once all gateways are upgraded.

The three tests in `tests/waveform/test_supersession.py` failed without the fix.
