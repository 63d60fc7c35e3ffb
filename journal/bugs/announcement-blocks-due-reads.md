# A job's announcement held its due reads

- **Found by:** a model-run tester.
- **Symptom:** While another job saturated the source, a read of 32 KiB took 24 to 54 s after its job had announced other data 55
  s ahead. It takes 0.5 s with the fix.
- **Cause:** The announced loads took the regional node's permits for misses and source reads. The source gives early reads no
  rate, so they kept those permits until they were due.
- **Fix:** In a `FairQueue` with reserved shares, an early request gets only the plain capacity, and its permit does not count
  toward its job's share. Due requests therefore always have the reserve above the capacity.
- **Cost:** Early requests of a second job have no reserve. The bound of twice the capacity is unchanged.
- **Test:** `OverloadTest.AnnouncedLoadsDoNotBlockADueReadAtTheRegionalNode`.
