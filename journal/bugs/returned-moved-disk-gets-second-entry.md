# An earlier disk got a second entry after a move or rename

**Found by.** An independent tester (a model), in the part "sites".

**How it showed.** A robot got a second disk, and was moved or renamed. Its first disk returned under a suffixed name, and revoking that
name spared the second disk.

**Cause.** With changed settings the returning disk enrolls instead of renewing, and only the enrollment of a new store displaced the active one with
its store location.

**Fix.** A removed key that returns with another site or store location displaces it too. Without that condition, two running robots of release 2 with
one store location would displace each other indefinitely.

**Cost.** None. A disk that returns with its former site or name is listed under those, beside the second disk.

**Test.** `TestEarlierDiskTakesItsEntryBackAfterAMoveOrRename`.
