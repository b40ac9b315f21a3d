# A cancelled removal still gave up the files of its node

Found by code review. After a loss is acknowledged, `cluster remove` records the holders that are down as [abandoned](acknowledgement-finished-removal.md). `cluster activate` left that record.
Status then counted none of the node's retained files while it was down, and a later removal, requested while it was up, could finish without them.

Every `activate`, `drain` or `remove` now decides anew whether the nodes that it names are abandoned, before it changes their membership.

An independent tester (a model) also saw a destroyed node stay `removing` for retained files of ranges that were only marked. That wait is intended: a marked range may belong to a key that has not
returned (I10), and `volume release-unreferenced` ends it. But status only advised restarting the node. It now names that command too.

Test of both: `a_cancelled_removal_gives_up_no_retained_file`, which was seen to fail after the cancellation without the fix.
