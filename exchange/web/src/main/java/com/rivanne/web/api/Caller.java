package com.rivanne.web.api;

import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.web.server.RequestScope;
import com.rivanne.web.server.WebException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** An authenticated request, and the gateway session that acts for it. */
record Caller(Credential credential, RivanneClient client, RequestScope requestScope) {
  /** Returns the field {@code firm}, which a credential for one firm may omit. */
  int getFirm(Fields fields) {
    return !fields.hasField("firm") && credential.firms().getFirmCount() == 1
        ? credential.firms().getFirstFirm(0)
        : (int) fields.getLong("firm", 1, Integer.MAX_VALUE);
  }

  /** The firm that a read concerns, and its instrument unless it concerns all. */
  record Scope(int firm, Optional<Instrument> instrument) {}

  /**
   * Resolves {@link #getFirm}, whose data the credential must be allowed to read, and the optional
   * field {@code instrument}. This gateway may have missed their addition, so either is denied only
   * after shard 0 has confirmed the listing.
   */
  CompletableFuture<Scope> resolveScope(Fields fields) {
    int firm = getFirm(fields);
    boolean needsConfirmation =
        client.getPermittedFirms().contains(firm)
            ? fields.hasField("instrument")
                && client.getReferenceData().findInstrument(fields.getString("instrument")) == null
            : credential.firms().contains(firm);
    CompletableFuture<?> listing =
        needsConfirmation ? client.confirmListing() : CompletableFuture.completedFuture(null);
    return listing.thenApply(_ -> new Scope(getPermittedFirm(fields), findInstrument(fields)));
  }

  private int getPermittedFirm(Fields fields) {
    int firm = getFirm(fields);
    if (!client.getPermittedFirms().contains(firm)) {
      throw credential.firms().contains(firm)
          ? fields.createError("firm", firm + " does not exist")
          : createRefusal("may not act for firm " + firm);
    }
    return firm;
  }

  private Optional<Instrument> findInstrument(Fields fields) {
    if (!fields.hasField("instrument")) {
      return Optional.empty();
    }
    String symbol = fields.getString("instrument");
    Instrument instrument = client.getReferenceData().findInstrument(symbol);
    if (instrument == null) {
      throw fields.createError("instrument", "'" + symbol + "' does not exist");
    }
    return Optional.of(instrument);
  }

  /** Returns the day on which a request was first sent, if the caller names it. */
  int getTradingDay(Fields fields) {
    return fields.hasField("trading_day")
        ? (int) fields.getLong("trading_day", 1, Limits.MAX_TRADING_DAY)
        : RivanneClient.UNKNOWN_DAY;
  }

  /** Returns the session, for a request that changes orders. */
  RivanneClient getTradingClient() {
    if (credential.readOnly()) {
      throw createRefusal("is read-only");
    }
    return client;
  }

  WebException createRefusal(String problem) {
    return new WebException(
        HttpResponseStatus.FORBIDDEN, "credential '" + credential.name() + "' " + problem);
  }
}
