# Zones
