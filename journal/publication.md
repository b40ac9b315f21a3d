# Publishing a key after its manifest copy

## Problem

A write inserted its manifest and then stored the copy from which a lost shard is rebuilt. Between the two
steps the key was visible. If the copy failed, only the gateway's memory knew, so a restart left a listed
key that a recovery would drop. `aws s3 sync` skips such a key. An empty object shows it without fault
injection: with one of nine nodes down, its PUT gets 503, the key is listed, and it is gone after a
recovery (`tests/test_publication.py`). A 409 and a waveform exclusion had the same gap.

## Options

The rejected options were reasoned about, not built.

| Option | Added commits per write | Why not |
|---|---|---|
| Store the copy before the insert | 0 | Both racers have a copy. If the loser dies before it revokes its own, a recovery cannot tell which one clients saw, and may choose released chunks |
| Take a ticket while the body arrives, copy, then insert if the ticket is the latest; a recovery keeps the highest ticket | 0 | Racers invalidate each other's tickets, a loser's chunks must be kept until someone wins, and a loser wins a recovery if the winner's copy is unreadable |
| Reserve, copy, acknowledge, and publish in the background; a reader that meets a reservation finishes it | 0 | An acknowledged key, and every listing that spans it, would be unreadable whenever no volume can be written |
| Publish while the copy's length commit is in flight | 0 | The commit can fail, and the copy is then truncated |
| **Reserve, copy, publish, acknowledge** | 1 | Chosen |

A reservation is never withdrawn. An expiry would need a clock, and a writer that was only paused would then
store a loser's copy. Instead the reservation holds the whole manifest, so any gateway can finish it.

The holder probe of an upload that took more than a second now runs concurrently with the refresh of the view,
which returns one round trip. No latency was measured for either change.

## Details that review found

- A publication must not be rejected, or its key would stay blocked. The reservation therefore stores the manifest
  and its rows once, and rolls that back.
- A recovery discards reservations. The survivor's log can end with one that lost, and whose chunks were released.
- Format 1 did not record which keys have a copy. Finding out takes a scan of 1/48 of all stored bytes, so the backfill
  stores one more copy of every older key instead: 72 KiB for a short manifest in the default profile.
- A gateway that has not yet learned of the activation can still send a format 1 insert. The shard marks that
  key as pending, so that it gets a recorded copy even if the backfill has passed it.
- A recovery can discard a reservation whose copy is durable but not committed, and a later recovery of `cluster` can find that
  copy. The key may have been written again by then. Comparing the writes' times would make the choice depend on clocks, so a
  manifest carries its shard's recovery epoch. A gateway learns it from one refused reservation.
- The background task first published every reservation. If the write had failed because its holders were lost, that listed an
  unreadable key, which `aws s3 sync` skips. It now checks a new key's chunks first.
- Revision numbers were first clock readings, so that a revision followed those that a recovery had lost. A skewed clock reversed
  that order. They now start at a multiple of 2^40 that the shard's recovery epoch selects. Racing changes then propose the same
  number, so a writer cannot use it to tell whether it has won.
- A recovery first stored a higher revision as a publication does, which releases the chunks of the previous one. Those may be the
  only readable ones, so it now keeps them as replacements and accepts the leak. It also restored an exclusion by key alone, which
  hid other content under that key. The manifest and its exclusion are now restored by one command, which compares the content.
