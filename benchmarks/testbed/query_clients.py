"""Dataselect clients in several processes, which check their answers after the measurement."""

import asyncio
import math
import multiprocessing
import time
from collections.abc import Sequence
from dataclasses import dataclass, replace
from ipaddress import IPv4Address
from multiprocessing.connection import Connection
from urllib.parse import urlsplit

from systems import sum_cpu_seconds

from testbed.cluster import Testbed
from testbed.costs import Figures, compute_costs, take_sample
from testbed.load import measure_peak_memory, summarize_latencies
from testbed.stations import Window

MAX_PROCESS_COUNT = 8
# That of ObsPy.
TIMEOUT_SECONDS = 120
FIRST_ADDRESS = IPv4Address("10.128.0.0")

Streams = tuple[asyncio.StreamReader, asyncio.StreamWriter]


@dataclass(frozen=True)
class Load:
    """Queries in a closed loop of `concurrency`, or in an open loop if `rate` is set."""

    # Each with the index of its gateway, modulo their number.
    queries: Sequence[tuple[int, Window]]
    concurrency: int = 1
    rate: float | None = None
    seconds: float = math.inf
    # Whether each query has its own address in X-Forwarded-For, which its gateway index determines.
    has_distinct_addresses: bool = False

    def split_by_process(self) -> list["Load"]:
        count = MAX_PROCESS_COUNT if self.rate else min(MAX_PROCESS_COUNT, self.concurrency)
        return [
            replace(
                self,
                queries=self.queries[index::count],
                concurrency=len(range(index, self.concurrency, count)),
                rate=self.rate and self.rate / count,
            )
            for index in range(count)
        ]


def format_http_request(body: bytes, forwarded_address: str | None) -> bytes:
    head = "POST /fdsnws/dataselect/1/query HTTP/1.1\r\nHost: testbed\r\n"
    if forwarded_address:
        head += f"X-Forwarded-For: {forwarded_address}\r\n"
    return f"{head}Content-Length: {len(body)}\r\n\r\n".encode() + body


async def send_query(streams: Streams, request: bytes) -> bytes:
    """Raise `OSError` or `EOFError` unless the answer is complete and has status 200."""
    reader, writer = streams
    writer.write(request)
    headers = (await reader.readuntil(b"\r\n\r\n")).lower()
    if b"transfer-encoding: chunked" in headers:
        chunks = []
        while length := int(await reader.readuntil(), 16):
            chunks.append(await reader.readexactly(length))
            await reader.readuntil()
        await reader.readuntil()
        answer = b"".join(chunks)
    else:
        length_text = headers.partition(b"content-length:")[2].partition(b"\r")[0]
        answer = await reader.readexactly(int(length_text or 0))
    if (status := int(headers.split()[1])) != 200:
        raise OSError(f"status {status}: {answer[:200]!r}")
    return answer


class Client:
    def __init__(self, endpoints: list[str], pipe: Connection) -> None:
        self.addresses = [urlsplit(endpoint) for endpoint in endpoints]
        self.idle_streams: list[list[Streams]] = [[] for _ in endpoints]
        self.pipe = pipe
        self.latencies: list[float] = []
        self.answers: set[tuple[Window, bytes]] = set()
        self.answer_bytes = 0
        self.has_distinct_addresses = False
        self.errors: set[str] = set()

    async def run_query(self, gateway: int, window: Window, start_time: float) -> None:
        forwarded = str(FIRST_ADDRESS + gateway) if self.has_distinct_addresses else None
        request = format_http_request(window.format_request(), forwarded)
        gateway %= len(self.addresses)
        idle, address = self.idle_streams[gateway], self.addresses[gateway]
        try:
            async with asyncio.timeout(TIMEOUT_SECONDS):
                if not idle:
                    idle.append(await asyncio.open_connection(address.hostname, address.port))
                streams = idle.pop()
                answer = await send_query(streams, request)
            self.latencies.append(time.monotonic() - start_time)
            self.answers.add((window, answer))
            self.answer_bytes += len(answer)
            idle.append(streams)
        except (OSError, EOFError) as error:
            self.latencies.append(math.inf)
            self.errors.add(repr(error))

    async def run_load(self, load: Load, phase: float) -> None:
        """Stop early at a message on the pipe. `phase` shifts the schedule of an open loop."""
        start_time, queries = time.monotonic(), iter(load.queries)

        def is_finished() -> bool:
            return time.monotonic() > start_time + load.seconds or self.pipe.poll()

        async def run_closed_loop() -> None:
            while not is_finished() and (query := next(queries, None)):
                await self.run_query(*query, time.monotonic())

        async with asyncio.TaskGroup() as tasks:
            if not load.rate:
                for _ in range(load.concurrency):
                    tasks.create_task(run_closed_loop())
                return
            for index, query in enumerate(queries):
                scheduled_time = start_time + (index + phase) / load.rate
                await asyncio.sleep(scheduled_time - time.monotonic())
                if is_finished():
                    return
                tasks.create_task(self.run_query(*query, scheduled_time))

    def run_process(self, load: Load, phase: float) -> None:
        self.has_distinct_addresses = load.has_distinct_addresses
        self.pipe.recv()
        asyncio.run(self.run_load(load, phase))
        self.pipe.send((self.latencies, self.answer_bytes, self.errors))
        while self.pipe.recv() != "check":
            pass
        for window, body in self.answers:
            window.check_answer(body)
        self.pipe.send("correct")


def start_clients(endpoints: list[str], load: Load) -> list[Connection]:
    pipes, parts = [], load.split_by_process()
    for index, part in enumerate(parts):
        pipe, child_pipe = multiprocessing.Pipe()
        with child_pipe:
            multiprocessing.get_context("fork").Process(
                target=Client(endpoints, child_pipe).run_process,
                args=(part, index / len(parts)),
                daemon=True,
            ).start()
        pipes.append(pipe)
    return pipes


def receive_figures(pipes: list[Connection]) -> Figures:
    latency_lists, sizes, errors = zip(*(pipe.recv() for pipe in pipes), strict=True)
    figures = summarize_latencies([latency for values in latency_lists for latency in values])
    return figures | {"answer_bytes": sum(sizes), "errors": sorted(set().union(*errors))[:5]}


def measure_loads(testbed: Testbed, loads: Sequence[Load]) -> list[Figures]:
    """Run `loads` together until the first one ends, to which all costs are attributed."""
    description = testbed.load_cluster_file()
    endpoints = [gateway["endpoint"] for gateway in description["gateways"]]
    groups = [start_clients(endpoints, load) for load in loads]
    pipes = [pipe for group in groups for pipe in group]

    def send_to_clients(message: str) -> None:
        for pipe in pipes:
            pipe.send(message)

    node_seconds = {node["pid"]: sum_cpu_seconds([node["pid"]]) for node in description["nodes"]}
    start = take_sample(testbed)
    send_to_clients("start")
    results = [receive_figures(groups[0])]
    send_to_clients("stop")
    results += map(receive_figures, groups[1:])
    costs = compute_costs(start, take_sample(testbed), "query", results[0]["answer_count"])
    seconds = costs["seconds"]
    cores = [(sum_cpu_seconds([pid]) - value) / seconds for pid, value in node_seconds.items()]
    results[0] |= (
        costs
        | measure_peak_memory(testbed)
        | {
            "node_cores": sum(cores),
            "busiest_node_cores": max(cores),
        }
    )
    for figures in results:
        figures["read_rate"] = figures["answer_count"] / seconds
        figures["read_mb_per_second"] = figures["answer_bytes"] / 1e6 / seconds
        figures["disk_utilizations"] = costs["disk_utilizations"]
    send_to_clients("check")
    for pipe in pipes:
        pipe.recv()  # A client exits at a wrong answer, which raises EOFError here.
    return results
