# A start group was ignored after a stopped log

- **Found by** a model tester that wrote none of the code.
- **How it showed:** A request for the groups 25 to 30 got 13 to 30.
- **Cause:** The start applied only to the first log, which was the stopped one.
- **Fix:** It also bounds the later logs of a Go publisher, whose numbers continue.
- **Test:** `TestStartGroupAppliesToTheLogAfterAStoppedOne`.
- **Cost:** None known.
