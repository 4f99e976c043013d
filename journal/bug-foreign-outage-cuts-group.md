# Open: an outage of a foreign publisher cuts a group without an error

- **Found by** the model that reproduced the outages of a publisher at the unmodified `moq-relay` 0.17.10.
- **How it showed:** The publisher's link was cut for 3 s. A viewer in the mesh lacked the rest of the open group, continued with the next one, and got nil, in 4 of 4 runs. A gap of whole groups is reported.
- **Cause,** by reading: `moq-relay` ends the name as after a departure. The next relay therefore completes the open group (`reviewForeignEndLocked`), and the viewer sees no gap.
- **Fix:** None was tried. A reset of that group would discard a slow viewer's last frames after a real departure. Taking every last group for incomplete would report a loss after each pause of a foreign publisher.
- **Test:** `TestRestOfAGroupThatAForeignPublisherWritesDuringAnOutageIsNotLostSilently` in `interop/moqrelay` is expected to fail.
