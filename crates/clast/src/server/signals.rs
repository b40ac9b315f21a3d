//! Signals that ask a daemon to reload or to reopen its log. Their default action ends the process.

use tokio::signal::unix::{SignalKind, signal};

const RELOAD_SIGNALS: [(&str, SignalKind); 3] = [
    ("SIGHUP", SignalKind::hangup()),
    ("SIGUSR1", SignalKind::user_defined1()),
    ("SIGUSR2", SignalKind::user_defined2()),
];

/// Makes the process survive these signals, and calls `log_signal` with the name of each.
pub(super) fn handle_reload_signals(log_signal: fn(&str)) -> std::io::Result<()> {
    for (name, kind) in RELOAD_SIGNALS {
        let mut signals = signal(kind)?;
        tokio::spawn(async move {
            while signals.recv().await.is_some() {
                log_signal(name);
            }
        });
    }
    Ok(())
}
