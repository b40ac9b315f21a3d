//! Storage node: slot files, recode chains and audit proofs.
