# Stalls while a replica catches up
