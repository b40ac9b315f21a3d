# Scrubbing a node, a volume or a prefix

The only requested scrub was an unpaced pass over everything, and nothing could stop it. Nothing here was measured at scale.

| Question | Choice | Rejected |
|---|---|---|
| What does a prefix select? | The record ranges of its files, stored in the request | Their whole volumes: one file would cost a pass over 1 TiB |
| Who finds those ranges? | The gateway, from authenticated manifests, for at most 100,000 keys | The client, page by page and without that limit. An audit that starts inside a record reports damage in every slot, so ranges must not come from outside |
| Where is the progress of a node or a prefix? | In a *partial pass* beside the volume's own | The existing cursor, which would lose the periodic pass, and count an audit of one slot as one of 48 |
| Who audits a node? | One gateway, two slots at a time | Each volume's gateway: 12 gateways could send 96 audits to one disk, whose timeouts would become findings |
| What does a cancellation do to a started volume? | It ends the pass, and the periodic one is due as if the request had not been made | Turning it into a paced pass, which in a large cluster runs about as fast |
