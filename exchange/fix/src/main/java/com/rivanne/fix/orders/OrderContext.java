package com.rivanne.fix.orders;

import com.rivanne.client.ClientSession;
import com.rivanne.fix.reports.ReportRelay;
import com.rivanne.fix.session.ConfirmationTracker;
import com.rivanne.fix.venue.Venue;
import com.rivanne.transport.EventLoop;

/**
 * What the handlers of a session's requests share. Owned by the event loop.
 *
 * @param client the session's connection for requests and queries
 */
public record OrderContext(
    Venue venue,
    ClientSession client,
    OrderSubmitter submitter,
    ReportRelay relay,
    ConfirmationTracker confirmations) {
  public EventLoop loop() {
    return venue.loop();
  }
}
