# Stored failures

## Problem

Limits, resumptions, soaks, events and two kinds of status each derived failures from the robots' latest reports, by rules of their own.
A pin, a pause, a move or a retry replaces such a report. Independent tests released failed builds through four of those differences.

## Options

They were compared by argument, not built.

| Option | Why not, or why |
|---|---|
| Append each failure to the tag's log | Each takes a sequence, which every site receives, and breaks `--if-sequence` |
| Keep it in the site's report record | A removal or a move deletes it, and so does a write by a node of release 4 |
| Write it in the transaction of the report | Reports that a node of release 4 writes would have none |
| **A table that every node fills from its watch of the reports (chosen)** | It needs no format gate and no leader. Writes are conditional, so one node succeeds |

Until the write, which follows within about 200 ms, each node counts the failure from memory. A pin first waits for that write, because it changes whether the failure counts.
A record is written once, marked once by its event, and deleted within a minute after the tag stops using the version. Repeated reports write nothing.

A record counts against a rollout if its report is not older than the rollout's start, which the tag's log already implies. So starting the same version again begins at zero, as the robots try it again too.

## Which robots count

Only selected robots can prove a version. A robot that is pinned to the candidate can still disprove it: it runs the same build, and a needless pause costs less than a missed one.
A report from any other robot is ignored, so that a robot outside the rollout cannot roll it back.
