# A Producer's error restarted it forever behind moq-relay

- **Found by** an independent model tester of the clients, with the unmodified `moq-relay` 0.17.10.
- **How it showed:** A Producer that failed after 25 frames ran 27 times in 40 s, and `Subscribe` never returned.
- **Cause:** `moq-relay` subscribes again when a track that has delivered is reset, and forwards only a refusal (`track_ended` in `model/front.rs` of `moq-net` 0.3.18).
  The next relay would also have retried that refusal, because code 0 can mean a failed route.
- **Fix:** For 2.5 s, the session is refused the failed track. The refusal has an application code, which `moq-relay` forwards and no relay retries.
- **Tests:** `TestErrorOfAProducerFailsItsSubscription` in `interop/moqrelay`, `TestResubscriptionOfAnExternalRelayDoesNotRestartAFailedProducer`
  and `TestFailureOfAProducerBehindAnExternalRelayIsNotRetried`.
- **Cost:** A new viewer within those 2.5 s fails too, since its subscription looks the same.
