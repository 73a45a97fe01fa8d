#!/usr/bin/awk -f
# The combiner and the reducer. Lines come sorted, so a word's counts are all together.
BEGIN { FS = "\t" }
# Joining "" makes it compare words as text: to awk, 1 and 1.0 are otherwise the same.
NR > 1 && $1 "" != word { printf "%s\t%.0f\n", word, total; total = 0 }
{ word = $1 ""; total += $2 }
END { if (NR > 0) printf "%s\t%.0f\n", word, total }
