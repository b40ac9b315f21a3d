# One failed link made two sites declare each other's nodes down

An independent tester (a model) ran two gateways in each of two sites, and cut the link between those sites. Gateways then refused every upload, because nodes of their own site were listed as down.

The three probers of a node were chosen without regard to sites, so two behind one link were a majority. From format 17 they are in distinct sites where possible, and a majority must span two sites if the probers do.
It needs a format, because all gateways must choose the same probers.

The cost: with gateways in only two sites, the failure of one site's gateways delays the detection of nodes until their leases expire, as it always has with two gateways.

The test is `the_gateways_of_one_site_are_no_majority`, which failed without the fix.
