# Windows under overload
