# Deployment: certificates, the image and the chart

These entries were written after the work, from the code. No alternative was built or timed.

**Certificates are polled.** Kubernetes renews a mounted secret by swapping a link, and sends no signal. So the coordinator reads both files every 2 s, and on SIGHUP.
It keeps the old pair while the new one is invalid, since the two files need not change at the same moment.

**The image is built without a daemon,** by `umoci`, because none is available in CI. No real Kubernetes has run it or the chart: the tests render the chart and validate it against the API's schemas.

**The metric to scale on is CPU utilization.** The count of queued queries alone also rises when one user reaches a limit, which more workers do not help. The threshold of 0.7 is a guess.
