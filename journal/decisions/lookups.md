# Lookups from the window state

Status: implemented. [The manual](../../docs/lookups.md) has the interface.
