package com.rivanne.web.api;

import com.rivanne.client.RivanneClient;
import com.rivanne.cluster.credential.Credential;
import com.rivanne.protocol.Instrument;
import com.rivanne.protocol.Limits;
import com.rivanne.web.server.WebException;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Optional;

/** An authenticated client, and the gateway session that acts for it. */
record Caller(Credential credential, RivanneClient client) {
  /** Returns the field {@code firm}, which a credential for one firm may omit. */
  int getFirm(Fields fields) {
    return !fields.hasField("firm") && credential.firms().getFirmCount() == 1
        ? credential.firms().getFirstFirm(0)
        : (int) fields.getLong("firm", 1, Integer.MAX_VALUE);
  }

  /** Returns {@link #getFirm} if the credential may read that firm's data. */
  int getPermittedFirm(Fields fields) {
    int firm = getFirm(fields);
    if (!client.getPermittedFirms().contains(firm)) {
      throw credential.firms().contains(firm)
          ? fields.createError("firm", firm + " does not exist")
          : createRefusal("may not act for firm " + firm);
    }
    return firm;
  }

  /** Returns the optional field {@code instrument}, which must exist. */
  Optional<Instrument> findInstrument(Fields fields) {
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
