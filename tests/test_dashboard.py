"""Every query of the Grafana dashboard is valid, and has data on a cluster under load."""

import json
import math
import uuid
from urllib.parse import urlencode

from support.cluster import REPOSITORY_ROOT, wait_until
from support.monitoring import start_prometheus
from support.raw_http import send_request
from support.s3 import generate_bytes, read_object

DASHBOARD = json.loads((REPOSITORY_ROOT / "deploy/grafana/clast.json").read_text())
VARIABLES = {"$__rate_interval": "5m", "$site": ".*"}


def has_data(prometheus_url: str, target: dict) -> bool:
    """Return whether `target` has a number, in a series with the labels of its legend."""
    query = target["expr"]
    for name, value in VARIABLES.items():
        query = query.replace(name, value)
    response = send_request("GET", f"{prometheus_url}/query?{urlencode({'query': query})}").json()
    assert response["status"] == "success", (query, response)
    labels = {text.partition("}}")[0] for text in target["legendFormat"].split("{{")[1:]}
    return any(
        math.isfinite(float(series["value"][1])) and labels <= series["metric"].keys()
        for series in response["data"]["result"]
    )


def test_every_query_returns_data(start_small_cluster, tmp_path):
    targets = [target for panel in DASHBOARD["panels"] for target in panel.get("targets", [])]
    assert len(targets) > 20
    with (
        start_small_cluster("--gateways=1", "--repair-delay=1h", node_count=9) as cluster,
        start_prometheus(cluster, tmp_path, "6s") as url,
    ):
        client, data = cluster.create_client(), generate_bytes(300_000)
        client.create_bucket(Bucket="archive")
        # Two panels show only slow fetches.
        rule = {"senders": ["gateway-0"], "delay_ms": 400}
        for node in cluster.description["nodes"]:
            cluster.set_faults(node["name"], {"network": [rule]})

        def have_all_queries_data() -> bool:
            key = uuid.uuid4().hex
            client.put_object(Bucket="archive", Key=key, Body=key.encode() + data)
            read_object(client, "archive", key)
            targets[:] = [target for target in targets if not has_data(url, target)]
            print("without data:", [target["expr"] for target in targets])
            return not targets

        wait_until(have_all_queries_data, "every query has data")
