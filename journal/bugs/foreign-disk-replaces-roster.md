# After seconds on a foreign disk, the cluster awaited foreign hosts and forgot its own reader

- **Found by:** a model-run tester.
- **Cause:** Any roster with a higher number was adopted, and then written to the right disk.
- **Fix:** A roster of another round or epoch is adopted only between two stamp checks. A cluster id in the roster would not
  distinguish a copy.
- **Cost:** A few requests for each pin round.
- **Tests:** RosterOfAForeignDiskIsIgnored.
