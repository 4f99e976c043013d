# Measurements of the rebuilt core

The runs behind [docs/performance.md](../docs/performance.md).
