//! Scalar expression evaluation with bounded output.
