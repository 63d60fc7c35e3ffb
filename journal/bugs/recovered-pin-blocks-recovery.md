# A `recovered-ID` pin makes `recover` refuse a complete backup

- **Found by:** A model-run tester. It is a regression of [the detection of lost pins](later-catalog-ignores-lost-pin.md), which we kept because that bug frees data. **Open**, without a test.
- **Symptom:** After `recover --accept-loss` has added such a pin, a restore of the complete backup gives exit code 5: "the source lacks" the pin. Nothing is lost, and `--accept-loss` continues.
- **Cause:** The pin has its version's time of publication, so it looks older than the backup.
- **To try:** Ignore another epoch's pin whose time equals that of its version.
