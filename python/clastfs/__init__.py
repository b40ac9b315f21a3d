"""An fsspec file system for Clast archives, with URLs of the form clast://BUCKET/KEY."""

from fsspec import register_implementation

from clastfs.corrections import CorrectionWarning
from clastfs.filesystem import ClastFileSystem

__all__ = ["ClastFileSystem", "CorrectionWarning"]

register_implementation("clast", ClastFileSystem, clobber=True)
