#!/usr/bin/awk -f
# The mapper: each word of each line, with a count of one.
{
    for (i = 1; i <= NF; i++) print $i "\t" 1
}
END { print "reporter:counter:text,lines," NR > "/dev/stderr" }
