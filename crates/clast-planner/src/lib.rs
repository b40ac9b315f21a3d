//! Volume and topology types; placement, repair and read planning.
