# The last name of a foreign table ended without a fault

- **Found by** a model tester as false ends in random faults beside `moq-relay`, which a model developer repeated and traced.
- **How it showed:** In a mesh of 10 relays, a border ended the alphabetically last name of a foreign publisher five times in a minute, once before any fault.
- **Cause:** A query for all names closed after a number of answers. It also counted a name that had a query of its own, as the carrier of a table track has at each tick.
  While ticks and rounds coincided, the last name therefore got no evidence.
- **Fix:** The query keeps the set of the names that it awaits.
- **Test:** `TestTableQueryAwaitsItsLastNameAlthoughAnotherHasAQueryOfItsOwn`.
