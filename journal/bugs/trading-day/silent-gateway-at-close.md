# `day close` did not name a silent gateway

**Found by** code review (a model).

**Cause.** A gateway whose status request failed was counted as being on the new day, although a paused one still gives
requests the closed day.

**Fix.** The command names every gateway that has not confirmed the close.

**Test.** `ListingTest` closes a day with a stopped gateway, and failed at 0979fb3c. **Cost:** the command takes 3 s longer
while a gateway is down.
