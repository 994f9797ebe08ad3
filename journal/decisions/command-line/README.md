# Decisions: commands and their input files

- [The start of a short command](command-start.md)
- [Formulas, unknown columns and bulk exports in CSV](csv-formulas.md)
- [Status and the dashboard during outages](status-during-outages.md)
