//! The read path.

mod breaker;

pub use self::breaker::CircuitBreakers;
