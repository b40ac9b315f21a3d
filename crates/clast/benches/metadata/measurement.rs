//! Clocks, process counters and output.

use std::fmt::Display;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use bytesize::ByteSize;

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const WAIT_TIMEOUT: Duration = Duration::from_mins(30);
/// `USER_HZ` is 100 on Linux.
const CLOCK_TICK: Duration = Duration::from_millis(10);

pub fn print_result(name: &str, value: impl Display) {
    println!("  {name:<36} {value}");
}

pub fn describe_latencies(mut latencies: Vec<Duration>) -> String {
    latencies.sort_unstable();
    let [median, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    format!("median {median:.2?}, p99 {p99:.2?}, maximum {maximum:.2?}")
}

/// Runs `operation` `count` times in sequence, and prints its latency.
pub async fn measure_latency(
    name: &str,
    count: usize,
    operation: impl AsyncFn() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut latencies = Vec::new();
    for _ in 0..count {
        let start = Instant::now();
        operation().await.context(name.to_owned())?;
        latencies.push(start.elapsed());
    }
    print_result(name, describe_latencies(latencies));
    Ok(())
}

pub async fn wait_until(
    description: &str,
    condition: impl AsyncFn() -> bool,
) -> anyhow::Result<()> {
    let start = Instant::now();
    while !condition().await {
        ensure!(
            start.elapsed() < WAIT_TIMEOUT,
            "timed out waiting until {description}"
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    Ok(())
}

pub fn read_anonymous_memory() -> anyhow::Result<ByteSize> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let mut words = status
        .split_whitespace()
        .skip_while(|&word| word != "RssAnon:");
    Ok(ByteSize::kib(
        words.nth(1).context("RssAnon is missing")?.parse()?,
    ))
}

/// Returns the user and system time of this process.
pub fn read_cpu_time() -> anyhow::Result<Duration> {
    let stat = std::fs::read_to_string("/proc/self/stat")?;
    let tick_counts = stat
        .split_whitespace()
        .skip(13)
        .take(2)
        .map(str::parse::<u32>);
    Ok(CLOCK_TICK * tick_counts.sum::<Result<u32, _>>()?)
}
