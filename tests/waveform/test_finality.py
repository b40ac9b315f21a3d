"""The answer for a past time does not change when a pending write completes."""

import pytest
from botocore.exceptions import ClientError
from obspy import UTCDateTime

from support.cluster import wait_until
from support.s3 import NO_RETRIES
from support.waveforms import Archive, generate_samples


def test_time_after_a_pending_change_is_refused(start_small_cluster):
    with start_small_cluster(node_count=9) as cluster:
        corrected, uploaded = (Archive(cluster, "XX", name) for name in ["corrected", "uploaded"])
        [record] = corrected.pack_records(0, generate_samples(100))
        corrected.store_file("key", [record])
        earlier_time = UTCDateTime()
        cluster.set_gateway_faults(["fail_publication"])
        # A running process would notice the fault only after a delay.
        cluster.run_dev_command("kill", "gateway-0", "gateway-1")
        cluster.run_dev_command("up")
        with pytest.raises(ClientError, match="fail_publication"):
            cluster.create_client(0, NO_RETRIES).put_object(
                Bucket="uploaded", Key="key", Body=record
            )
        exclusion = corrected.run_command("waveform", "exclude", "s3://corrected/key")
        assert "fail_publication" in exclusion.stderr

        cited_time = UTCDateTime()
        for archive, expected in [(corrected, record), (uploaded, b"")]:
            response = archive.query_records(asof=cited_time)
            assert (response.status_code, "not final" in response.text) == (503, True)
            assert archive.fetch_records(asof=earlier_time) == expected

        cluster.set_gateway_faults([])
        for archive, expected in [(corrected, b""), (uploaded, record)]:
            wait_until(
                lambda archive=archive: archive.query_records(asof=cited_time).ok,
                "a gateway has published the change",
            )
            assert archive.fetch_records(asof=cited_time) == expected
