//! Tests of both state machines through the typed client, on real stores without replication.

mod access;
mod accounting;
mod command_schema;
mod findings;
mod fixture;
mod formats;
mod former_pilots;
mod listing;
mod manifests;
mod membership;
mod publication;
mod recovery;
mod repair;
mod retained_files;
mod secondary;
mod staging;
mod stripes;
mod time_ranges;
mod transport;
mod uploads;
mod volumes;
mod watcher;
mod waveform_marks;
