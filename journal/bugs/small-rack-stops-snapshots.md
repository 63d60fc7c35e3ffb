# A rack of one host stops snapshots (open)

- **Found by:** a model-run test with five hosts in one rack and one in another.
- **Symptom:** No snapshot follows the first, although `snapshot_memory` meets the manual's formula and five nodes have room.
- **Cause:** If another rack has an available host, only such hosts are candidates for a piece's second copy. The single host fills, and only a newer snapshot frees the old one.
- **Why it is open:** A fallback to the own rack was considered, and not built. It replaces a snapshot that survives the loss of a rack with one that does not, against `survival`.
  The repair of copies that share a rack would also keep filling the single host, including the memory for its own rank.
- **Test:** `test_snapshots_continue_beside_a_rack_of_one_host`, an expected failure.
