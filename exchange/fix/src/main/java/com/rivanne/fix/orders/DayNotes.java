package com.rivanne.fix.orders;

import com.rivanne.fix.message.Fields;
import com.rivanne.protocol.wire.QueryResult;
import quickfix.Message;
import quickfix.field.Text;

/** Notes for the Text of an answer that is not about the current trading day; otherwise empty. */
final class DayNotes {
  private DayNotes() {}

  static String describeResultDay(int resultDay, int currentDay) {
    return resultDay < currentDay ? "trading_day " + resultDay : "";
  }

  static String describeQueryDays(QueryResult result, int currentDay) {
    if (!result.matches().isEmpty()) {
      return describeResultDay(result.matches().getFirst().tradingDay(), currentDay);
    }
    return result.archivedDay() == 0
        ? ""
        : "archived days through " + result.archivedDay() + " were not searched";
  }

  static String appendNote(String text, String note) {
    return text.isEmpty() || note.isEmpty() ? text + note : text + "; " + note;
  }

  static Message appendNote(Message answer, String note) {
    if (!note.isEmpty()) {
      answer.setString(Text.FIELD, appendNote(Fields.getText(answer, Text.FIELD, ""), note));
    }
    return answer;
  }
}
