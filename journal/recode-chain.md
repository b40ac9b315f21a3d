# The last hop drives a recode chain

## Problem

The initial design has the newcomer pull through the chain. That does not extend to a group that
lost m slots, where each helper should read once and each of m newcomers should download one byte
per byte stored. Also, neither the gateway nor a newcomer knows where records start, and batches
must end on record boundaries for hops to check them.

## Options

Only the third was built; the costs of the others are arithmetic.

| Option | Rows sent to newcomers | Other costs |
|---|---|---|
| Newcomers are the last m hops; each stores a row and forwards the rest | m(m + 1) / 2 | One newcomer can corrupt another's input. Record boundaries need their own RPC. |
| Each newcomer pulls its row from the last helper | m | That helper caches batches until the slowest newcomer has asked, and needs expiry for dead ones. Boundaries need their own RPC. |
| The last helper pulls from upstream and pushes one row to each newcomer | m | Newcomers accept writes from an untrusted node. |

In the third, the last helper gets the boundaries from its own slot file, and other hops keep
nothing between batches. Its cost is contained by the gateway: a newcomer accepts data only between
the gateway's `BeginTransfer` and `FinishTransfer`, from one named node, and transfer IDs only
increase. A ticket alone would not do, because a helper could replay it after the audit.

## Details

- Rows travel as ordinary records, so a chain of 7 helpers sends exactly 7 record bytes per byte
  restored, and one validator checks stored and received records. It also requires zero padding,
  which no tag covers.
- Each hop has a weight matrix rather than a weight, so a chain carries m - 1 rows between sites
  and widens to m at the end.
- Timeouts grow along the chain, so the successor of a stalled hop reports first. A gateway timeout
  proportional to the span's length would take minutes to notice a paused last hop. Instead the
  last hop stops starting batches after half a hop timeout and reports how far it got.
- A hop relays only errors about hops before it. It can still accuse those falsely, so chain errors
  guide replanning and damage is confirmed by an audit.

With 1 MiB batches and 8 in flight, a two-helper chain restored a 34 MB slot at 357, 568 and
545 MB/s including the sync (small profile, one process, dev profile, a busy 8-core machine). Neither
constant was tuned then; [repair-speed.md](repair-speed.md) has the later changes.
