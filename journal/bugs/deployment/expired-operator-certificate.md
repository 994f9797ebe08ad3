# The operator's certificate expired unnoticed, and `status` then reported an outage

- **Found by** an independent test of market operations (a model).
- **Symptom.** `renew` left the old certificate in `bundles/operator`, without a word. Once it had expired, `status` called every node of a healthy venue down, and said to start them.
- **Cause.** `renew` wrote only its own directory. No command looked at its own certificate, so the nodes' refusals looked like stopped nodes.
- **Fix.** `renew` updates the bundle, and says to copy the file. `OperatorConnection.open`, which every command on the node ports uses, refuses an expired certificate and names the remedy.
- **Test.** `OtherDirectoryTest.shouldNameAnExpiredOperatorCertificateAndRenewItInTheBundle`.
- **Cost.** One more read of that file for each command. No metric covers a copy on another host.
