//! Scenes with edges.
