//! Random linear network coding over GF(2^8) with certified loss tolerance.
