"""`stat` reports the exclusion of any file."""


def test_file_without_records_is_reported_as_excluded(archive):
    archive.s3_client.put_object(Bucket=archive.bucket, Key="day", Body=b"no records")
    assert not archive.get_index_report("day")["excluded"]
    archive.get_report("waveform", "exclude", f"s3://{archive.bucket}/day")
    assert archive.get_index_report("day")["excluded"]
