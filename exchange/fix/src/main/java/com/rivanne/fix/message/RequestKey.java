package com.rivanne.fix.message;

import quickfix.Message;
import quickfix.field.Account;
import quickfix.field.ClOrdID;
import quickfix.field.Symbol;

/** Identifies a request, and the order that it created or changed. */
public record RequestKey(int firm, String symbol, String clientOrderId) {
  /** Returns the key of the request whose ClOrdID an ExecutionReport of the venue carries. */
  public static RequestKey ofReport(Message report) {
    return new RequestKey(
        Integer.parseInt(Fields.getText(report, Account.FIELD, "")),
        Fields.getText(report, Symbol.FIELD, ""),
        Fields.getText(report, ClOrdID.FIELD, ""));
  }

  public RequestKey withClientOrderId(String value) {
    return new RequestKey(firm, symbol, value);
  }
}
