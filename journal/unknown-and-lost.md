# Unknown redundancy, and losses that stay

## A timeout is not damage

The check before an acknowledgement had two results, and any failed request meant "degraded". On busy, healthy disks `clast verify`
called 6 of 12 files not durable, and 12 copies wrote 1.4 GiB, which made the disks busier. Checks also used the view from their
start, so each batch of 64 queued checks waited 10 s for a paused holder that had long been listed as down.

| Option | Result |
|---|---|
| A longer timeout | Not built. It moves the threshold, and lengthens each wait for a paused holder |
| 503 at the first timeout | Not built. The failure detector needs up to 12 s, so every hung node would fail requests |
| Repeat for 25 s, and watch the view meanwhile | Chosen. A hung holder becomes "down" within that time, and a busy one gives a 503 |

The price: a write that must probe a holder which has just hung now waits for the failure detector instead of 4 s. A gateway that
alone cannot reach a holder answers 503 for that holder's files, where it used to store them again.

Three other inferences had the same cause. A connect timeout shared an error with a refused connection, and only the second shows
that a process is gone. An audit that ended early, as it does after 15 s or where the tag key changes, counted as a missing slot.
A read that failed from overload made `verify` call the file unreadable.

## Risk and loss

The verdict was the maximum of one scale, on which "unreadable" is above "at risk". One file that was lost for good thus hid
every later risk and every later loss. They are now separate fields, and `safety` is derived from them.

| Where to store an acknowledgement | Assessment |
|---|---|
| With the key, in the catalog | Every status report and scrape would have to list the files of each damaged volume |
| A flag on the volume | It would hide the next loss in the same terabyte |
| Record ranges, in the `cluster` group | Chosen. The verdict is a set difference on the view. Copies that share the chunks are acknowledged together |

The ranges are in a table of their own, not in the volume entry, so that no repair or release can depend on them. A gateway
removes a range that is decodable again. The state machine does not, because a holder can return without any change to the volume.

Wrong guess: that the records of its files cover a lost volume. The first test of a wholly lost volume stayed "unreadable" with both
files acknowledged, because 1 KiB of manifest copies lay between them and waited for holders. The ranges between acknowledged ones are now
examined apart: their copies are stored again, and they are marked `unreferenced`.
