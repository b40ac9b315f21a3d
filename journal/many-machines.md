# The main job on many machines

## Questions

One machine emulates links that are even and processors that are shared fairly. Only real machines show:

1. Do the health table, the hedge rule and the write path keep 612 nodes at 5,000 reads/s from the storm of [the first such run](full-size.md#on-222-machines-in-real-time)?
2. Does the shared cache help or harm with 222 gateways, whose links are the limit?
3. How far is the p99 from that of plain TCP at the same rate?

A cluster of 26 machines answers them first, with the same load on each machine.
