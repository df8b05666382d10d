package metadata

// CountUptime lets tests choose the elapsed time.
var CountUptime = (*Clock).countUptime
