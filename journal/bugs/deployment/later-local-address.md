# A name counted as local only by its first address

- **Found by** a reading of the code.
- **Symptom.** `up` and `restore` skipped a node whose host name resolves to another machine's address first, and its listeners could not bind.
- **Cause.** `Address.isLocal` and each listener used the name's first address.
- **Fix.** `Address` finds the first local one, for both purposes.
- **Tests.** `AddressTest.shouldBeLocalIfALaterAddressOfItsNameIs`, which was expected to fail, and `shouldBindTheLocalAddressOfItsName`.
- **Cost.** An error of a listener names the IP address instead of the host name.
