package fleet

// These serve BenchmarkTargetRestart, which cannot be in this package because it starts whole nodes.
const TargetSiteCount = targetSiteCount

var BuildTargetSite = buildTargetSite
