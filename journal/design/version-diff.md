# `diff` and `du`

## `diff` in time proportional to the difference

Skipping equal pages works only if both versions share them. `publish --base` adds every file of the
directory again, so one new key shifts the boundary of each later leaf, and two full publishes share
nothing.

A page's `content_hash` is a sum over its objects. The hash of any key range is therefore the difference
of two prefix sums, each one path down the tree, whatever the page boundaries. The search bisects ranges
with different sums at the median key, and lists ranges of up to 256 objects. Equal sums hide a change with
a probability of 2⁻⁶⁴.

| Two separately published versions of a million objects, 3 changes | Time on a busy machine |
|---|---|
| List both | 3.7 s |
| Bisect | 0.12 s |

## `du`

Unique bytes are counted by extent, not by content: equal files that were uploaded twice use space
twice. Each page and extent has one owner or several, and the walk enters a page only when its owner
changes, so at most twice. Walking each version whole would be quadratic in a chain of URL writes.

Two versions of a million objects took 6.6 s. 2,000 versions of up to 2,000 objects took 89 s, and 29 s
without counting their cached bytes, at a load average of about 80: each version is pinned in turn, and its
cached bytes are counted separately.
