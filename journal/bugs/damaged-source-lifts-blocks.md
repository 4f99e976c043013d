# A truncated response or a key in another case lifted blocks

- **Found by** two model testers, of the fleet and of public reports.
- **How it showed:** A response without a length was cut after `version = 1`, and every block was lifted with `source_failed` at 0. `Block = [...]` after `block = [...]` replaced the first list.
- **Cause:** Such a body ends when its connection does, and the first lines of TOML are valid. The TOML decoder matches keys in any case.
- **Fix:** A body that only a close ends is refused, unless it is whole JSON or gzip, which have their own ends. Two keys that differ only in case are an error. A single `Block` still opens, as it did in 0.4.
- **Not chosen:** requiring TLS's close_notify. Go reports its absence at a record boundary as a plain EOF, and a proxy that ends TLS sends one for a truncated upstream too.
- **Files:** TOML that is cut at the end of a line has the same bytes as a shorter document. I took that for unfixable, but a model tester showed that `version` as the last key makes every such cut invalid. `plan` and the manual now write it there (`TestWrittenDocumentThatIsCutLiftsNoBlock`). A file with `version` first stays exposed.
- **Test:** `TestTruncatedResponseLiftsNoBlock`, `TestKeysThatDifferOnlyInCaseAreRefused`.
- **Cost:** A server that sends TOML without a length must add one.
