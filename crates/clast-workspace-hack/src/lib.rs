//! Has no code. Every crate has it as a development dependency only, so the program does not link it.
