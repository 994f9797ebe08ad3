package com.rivanne.fix.orders;

import com.rivanne.fix.message.Fields;
import com.rivanne.fix.message.InvalidFieldException;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import quickfix.Field;
import quickfix.Message;
import quickfix.field.MsgType;

/**
 * Says which standard fields an order, cancel, replace or mass cancel may carry. A field that is
 * not listed here is rejected, because it could ask for something other than what the venue would
 * do.
 */
final class FieldRules {
  private static final int FIRST_USER_DEFINED_TAG = 5000;

  /** The tags that {@link RequestParser} reads or checks. */
  private static final Set<Integer> PARSED_TAGS =
      Set.of(
          1, // Account
          11, // ClOrdID
          22, // SecurityIDSource
          37, // OrderID
          38, // OrderQty
          40, // OrdType
          41, // OrigClOrdID
          44, // Price
          48, // SecurityID
          54, // Side
          55, // Symbol
          59, // TimeInForce
          75, // TradeDate
          530); // MassCancelRequestType

  /** These describe the sender, its bookkeeping or the instrument, and instruct nothing. */
  private static final Set<Integer> INFORMATIONAL_TAGS =
      Set.of(
          21, // HandlInst
          58, // Text
          60, // TransactTime
          77, // PositionEffect
          106, // Issuer
          107, // SecurityDesc
          140, // PrevClosePx
          207, // SecurityExchange
          225, // IssueDate
          229, // TradeOriginationDate
          255, // CreditRating
          348, // EncodedIssuerLen
          349, // EncodedIssuer
          350, // EncodedSecurityDescLen
          351, // EncodedSecurityDesc
          354, // EncodedTextLen
          355, // EncodedText
          376, // ComplianceID
          377, // SolicitedFlag
          453, // NoPartyIDs
          454, // NoSecurityAltID
          470, // CountryOfIssue
          471, // StateOrProvinceOfIssue
          472, // LocaleOfIssue
          526, // SecondaryClOrdID
          528, // OrderCapacity
          529, // OrderRestrictions
          543, // InstrRegistry
          581, // AccountType
          582, // CustOrderCapacity
          583, // ClOrdLinkID
          635, // ClearingFeeIndicator
          660); // AcctIDSource

  /** A cancel only repeats its order's quantity: CashOrderQty, the rounding and OrderPercent. */
  private static final Set<Integer> TAGS_IGNORED_IN_CANCEL = Set.of(152, 468, 469, 516);

  /** The tags that may restate what the venue does anyway. */
  private static final Map<Integer, Restriction> RESTRICTIONS =
      Map.ofEntries(
          restrictValue(18, "ExecInst", "6"),
          restrictValue(63, "SettlType", "0"),
          restrictValue(78, "NoAllocs", "0"),
          restrictValue(81, "ProcessCode", "0"),
          restrictValue(100, "ExDestination", "RIVANNE"),
          restrictValue(114, "LocateReqd", "N"),
          restrictValue(121, "ForexReq", "N"),
          restrictValue(167, "SecurityType", "CS"),
          restrictNumber(228, "Factor", 1),
          restrictNumber(231, "ContractMultiplier", 1),
          restrictValue(232, "NoStipulations", "0"),
          restrictValue(386, "NoTradingSessions", "0"),
          restrictNumber(423, "PriceType", 2),
          restrictNumber(460, "Product", 5),
          Map.entry(461, new Restriction("CFICode", "of a share (ES...)", Pattern.compile("ES.*"))),
          restrictValue(544, "CashMargin", "1"),
          restrictValue(589, "DayBookingInst", "0"),
          restrictValue(590, "BookingUnit", "0"),
          restrictValue(711, "NoUnderlyings", "0"),
          restrictNumber(775, "BookingType", 0),
          restrictNumber(854, "QtyType", 0),
          restrictValue(864, "NoEvents", "0"));

  private record Restriction(String fieldName, String description, Pattern pattern) {}

  private final Map<Integer, Restriction> currencyRestrictions;

  FieldRules(String currency) {
    currencyRestrictions =
        Map.ofEntries(
            restrictValue(15, "Currency", currency), restrictValue(120, "SettlCurrency", currency));
  }

  /** Checks the body of {@code message}. A repeating group is judged by its count field. */
  void checkFields(Message message) throws InvalidFieldException {
    boolean cancel = Fields.getMessageType(message).equals(MsgType.ORDER_CANCEL_REQUEST);
    for (var fields = message.iterator(); fields.hasNext(); ) {
      Field<?> field = fields.next();
      int tag = field.getTag();
      if (tag < FIRST_USER_DEFINED_TAG
          && !PARSED_TAGS.contains(tag)
          && !INFORMATIONAL_TAGS.contains(tag)
          && !(cancel && TAGS_IGNORED_IN_CANCEL.contains(tag))) {
        checkValue(tag, field.getObject().toString());
      }
    }
  }

  private void checkValue(int tag, String value) throws InvalidFieldException {
    Restriction restriction = currencyRestrictions.getOrDefault(tag, RESTRICTIONS.get(tag));
    if (restriction == null) {
      throw new InvalidFieldException("tag " + tag + " is not supported");
    }
    if (!restriction.pattern().matcher(value).matches()) {
      throw new InvalidFieldException(
          "%s (%d) must be %s or absent, found '%s'"
              .formatted(restriction.fieldName(), tag, restriction.description(), value));
    }
  }

  private static Map.Entry<Integer, Restriction> restrictValue(int tag, String name, String value) {
    return Map.entry(tag, new Restriction(name, value, Pattern.compile(value, Pattern.LITERAL)));
  }

  /** FIX numbers may have leading zeros, and trailing zeros after a decimal point. */
  private static Map.Entry<Integer, Restriction> restrictNumber(int tag, String name, int value) {
    Pattern pattern = Pattern.compile("0*" + value + "(\\.0*)?");
    return Map.entry(tag, new Restriction(name, Integer.toString(value), pattern));
  }
}
