# The promise on writes omitted the site limit

An independent tester (a model) killed five nodes of one site in a cluster of 60 nodes in five sites. Writes stopped with 55 nodes up, as on `f18e290`.

A volume has 48 slots and at most 10 in a site (I3), so it needs 8 nodes in the fifth site. Both promises cannot hold there, and the strict limit is the one that protects data.
docs/deployment.md said so, but the table of promises named only the 48 nodes. It now names the limit too. The code is unchanged.
