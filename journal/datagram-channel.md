# Datagram channel
