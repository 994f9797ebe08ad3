# One definition of an order's fields

**Problem.** Order files, the HTTP API and the `order` commands each listed the fields, their defaults and the rule of which action needs which.
An order file listed them three times: as columns, in its check for a truncated last row, and in its parser. A term that the second list
omitted would have let a truncated row execute.

**Decision.** `OrderTerm` has one line for each term, and `RequestFields.parseRequest` builds the `Request`. A front end implements `FieldSource`,
which keeps its own syntax and errors: a CSV cell may have a decimal comma, and a JSON flag must be a boolean. Columns, allowed members, options,
their help and the truncation check are derived. The recorder already wrote a `Request` by its components; `OrderFieldsTest` keeps those
and `openapi.yaml` in step with the definition.

Files of main code that the text front ends need, counted by reading:

| Change | Before | After |
|---|---|---|
| A new attribute, such as a display quantity | 5: `Request`, `OrderFile` (3 places), `OrderTerms` (2), HTTP's `RequestParser` (2), `openapi.yaml` | 4: `Request`, `OrderTerm` (1 line), `RequestFields` (1 line), `openapi.yaml` |
| A new keyword, such as `at_open` | 3: the enum, the help in `OrderTerms`, `openapi.yaml` | 2: the enum, `openapi.yaml` |

So seven edits in three parsers became two lines, and a test fails if one of the four files is forgotten. A trace of a display quantity through the whole
product found about 59 files. This change removes only one of them: the rest are the wire and stored formats, the book, FIX and the independent checkers.

**Options that lost.**

- Reflection over the components of `Request` would need no list, but defaults depend on other fields, and the help texts need a place.
- The definition in `client` would need no module, but would become part of the API that firms compile against.
- Generating `openapi.yaml` would save one file, and move its prose into Java strings.
- FIX keeps its parser. Its tags and codes share no name with these fields.

**Wrong guess.** The three parsers seemed to differ in their keywords too. They did not: each read the enum's constants, so only a help text
and the schema listed them by hand.
