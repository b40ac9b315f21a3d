"""Of concurrent drains that are each allowed only without the others, one is accepted."""

from concurrent.futures import ThreadPoolExecutor


def test_only_one_drain_takes_the_last_spare_node(start_small_cluster):
    with start_small_cluster("--gateways=1", node_count=10) as cluster:
        cluster.wait_for_latest_format()
        names = [node["name"] for node in cluster.description["nodes"]]
        for _ in range(3):
            with ThreadPoolExecutor(len(names)) as pool:
                results = list(
                    pool.map(lambda name: cluster.run_command("cluster", "drain", name), names)
                )
            refusals = [result.stderr for result in results if result.returncode != 0]
            assert len(refusals) == len(names) - 1
            assert all("refused, because" in refusal for refusal in refusals)
            cluster.get_report("cluster", "activate", *names)
