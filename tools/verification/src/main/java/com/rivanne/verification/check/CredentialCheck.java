package com.rivanne.verification.check;

import com.rivanne.verification.event.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks each logon against the issue and the revocation of its credential. */
final class CredentialCheck {
  private final Findings findings;
  private final Map<String, Event.CredentialChanged> issues = new HashMap<>();
  private final Map<String, Event.CredentialChanged> revocations = new HashMap<>();
  private final List<Event.LogonDecided> logons = new ArrayList<>();

  CredentialCheck(List<Event> events, Findings findings) {
    this.findings = findings;
    for (Event event : events) {
      if (event instanceof Event.CredentialChanged change) {
        (change.revoked() ? revocations : issues).put(change.name(), change);
      } else if (event instanceof Event.LogonDecided logon) {
        logons.add(logon);
      }
    }
  }

  void checkLogons() {
    for (Event.LogonDecided logon : logons) {
      Event.CredentialChanged issue = issues.get(logon.name());
      Event.CredentialChanged revocation = revocations.get(logon.name());
      if (isConfirmedBefore(revocation, logon)) {
        findings.checkThat(
            Promise.CREDENTIALS, !logon.accepted(), () -> logon + " follows " + revocation);
      } else if (isConfirmedBefore(issue, logon)
          && (revocation == null || logon.timeNs() < revocation.sentNs())) {
        findings.checkThat(
            Promise.CREDENTIALS, logon.accepted(), () -> logon + " follows " + issue);
      }
    }
  }

  private static boolean isConfirmedBefore(
      Event.@Nullable CredentialChanged change, Event.LogonDecided logon) {
    return change != null
        && change.timeNs() < logon.sentNs()
        && change.confirmedGateways().contains(logon.gatewayIndex());
  }
}
