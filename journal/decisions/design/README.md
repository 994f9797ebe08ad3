# Decisions: structure of the code

- [Known issues that are defined behaviour](defined-behaviour.md)
- [The code against the specifications of what it relies on](dependency-assumptions.md)
- [Design review](design-review.md)
- [The five directories as layers](layers.md)
- [A manual by reader](manual-by-reader.md)
- [Code for old programs and old data](old-programs.md)
- [One definition of an order's fields](order-fields.md)
- [The losses that remain](remaining-losses.md)
- [Five directories and a shorter manual](repository-layout.md)
- [The wrong answers that remain](remaining-wrong-answers.md)
