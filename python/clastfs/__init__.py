"""An fsspec file system for Clast archives, with URLs of the form clast://BUCKET/KEY."""

from fsspec import register_implementation

from clastfs.corrections import CorrectionWarning
from clastfs.filesystem import ClastFileSystem
from clastfs.time_ranges import TimedFile

__all__ = ["ClastFileSystem", "CorrectionWarning", "TimedFile"]

register_implementation("clast", ClastFileSystem, clobber=True)
