# Gateways that reach one site can declare the others down

Open. An independent tester (a model) found it in the relaying of Raft requests. Two of three gateways reached only the nodes of one site, which had no leader. They
renewed their leases through relays, and as a majority of the probers marked the 8 other nodes down after about 10 s. The third gateway then refused every upload.

Before, such gateways lost their leases, unless the leader of `cluster` was in their site. The relay stays, because the bug that it fixed needed only one failed link.
A fix would keep a gateway that reaches a minority of the nodes from voting. There is no test yet.
