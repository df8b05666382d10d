package gc

// CollectIfDue lets tests skip the poll interval.
var CollectIfDue = (*Service).collectIfDue
