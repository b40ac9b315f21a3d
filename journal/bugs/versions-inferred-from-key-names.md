# `put --supersede` inferred versions from key names

Found by an independent tester (a model). The command took every `KEY#N` for a version of `KEY`, and always repeated the last supersession. So it hid an unrelated file
of that name, undid `waveform include`, left a manual successor served beside the new version, and failed forever once a version was empty.

It now follows the recorded supersessions. A version also gets the tag `clast-version`, so that it is recognized if its supersession was refused or interrupted. An unchanged file only
completes missing supersessions, and a changed one replaces every version. The command refuses to hide a manual successor that also replaces another file.

It costs one more request per version, and needs their index directories. A version that an earlier release uploaded and never linked is [recognized by its content](untagged-version.md).

Four tests in `tests/waveform/test_versions.py` failed without the fix. The fifth, of an interrupted run, passed before too.
