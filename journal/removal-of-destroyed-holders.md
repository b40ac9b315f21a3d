# Destroyed holders cannot be removed after an acknowledged loss

Open, without a test. An independent tester (a model) destroyed six holders and followed "When holders cannot return" in docs/recovery.md, with `integrity acknowledge`.
`cluster remove` was refused, and so was every `ok-to-stop --ignore-undecodable`. Since [volumes can be written off](written-off-volumes.md) the latter passes, but the
tester's procedure still fails. The remaining cause is undiagnosed.
