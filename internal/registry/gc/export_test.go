package gc

// CollectIfDue lets tests choose the time.
var CollectIfDue = (*Service).collectIfDue
