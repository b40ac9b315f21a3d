"""Tests of the time index and the FDSN services."""
