# The command for a rollback removed the origin and the map

**Found by** a tester of the operator's tools.

**How it showed.** In apt's simulation, the command in `docs/install.md#upgrading` at `938e6bbb` removed `airfare-origin` and `airfare-map`. Their removal disables their services.

**Cause.** Both depend on the same version of `airfare`, and the command named only that package.

**Fix.** The document says to name all three. It has no test, since only the document changed. With all three named, the simulation removes nothing.
