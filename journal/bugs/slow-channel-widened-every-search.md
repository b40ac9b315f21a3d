# One slow channel made a short query fail with 413

An independent tester (a model) stored 3,000 channels in files of one minute, and one channel with a sample each hour. A query of 10 s for the network got 413, and no shorter window helped. `f18e290` answered it.

A window that is shorter than 1.5 periods of a channel needs a second, wider search. That search used the widest margin for every channel, so it read the rows of three hours for all of them.
Dataselect and availability now give the wide margin only to the slow bands, unless a channel with another band code needs it.
Another tester showed that this counts a slow channel's rows twice, so that 105,000 of them got 413. A search that is too large is therefore repeated with one margin, as before.

Tests: `test_slow_channel_does_not_widen_the_search_for_fast_ones` and `test_rows_of_slow_channels_count_once`, each seen to fail without its fix. They cover dataselect; availability calls the same function.
