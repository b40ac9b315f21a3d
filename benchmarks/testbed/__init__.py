"""A cluster in six emulated sites with emulated hard disks. See docs/performance.md."""
